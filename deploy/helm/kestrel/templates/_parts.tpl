{{/* Those that take a list take the root and a component's name first. */}}

{{- define "labels" -}}
app.kubernetes.io/name: kestrel
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "ingestUrls" -}}
{{- $name := printf "%s-ingest" .Release.Name -}}
{{- range until 3 }}{{ if . }},{{ end }}http://{{ $name }}-{{ . }}.{{ $name }}.{{ $.Release.Namespace }}.svc:8470{{ end -}}
{{- end }}

{{/* There is no limit on CPU, as being throttled would stall calls. */}}
{{- define "confinedContainer" -}}
resources:
  requests: {cpu: {{ .cores }}, memory: {{ .memory }}}
  limits: {memory: {{ .memory }}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- define "confinedPod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "acrossZones" -}}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions: [{key: topology.kubernetes.io/zone, operator: In, values: {{ toJson (toStrings (first .).Values.zones) }}}]
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: {{ last . }}
    labelSelector:
      matchLabels: {{- include "labels" . | nindent 8 }}
{{- end }}

{{- define "claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ (get (first .).Values (last .)).disk }}}}
{{- with (first .).Values.storageClass }}
storageClassName: {{ . }}
{{- end }}
{{- end }}

{{/* The pod of a node. The third in the list is its zone, or empty to ask Kubernetes. */}}
{{- define "node" -}}
{{- $root := first . }}{{ $role := index . 1 }}{{ $zone := toString (last .) }}{{ $size := get $root.Values $role -}}
metadata:
  labels: {{- include "labels" . | nindent 4 }}
    kestrel/zone: {{ quote $zone }}
spec:
  {{- include "confinedPod" $root | nindent 2 }}
  terminationGracePeriodSeconds: 90
  tolerations: {{ toJson ($size.tolerations | default list) }}
  volumes:
    - {name: secrets, secret: {secretName: {{ $root.Values.secretName }}, defaultMode: 0440}}
  {{- if $zone }}
    - {name: data, emptyDir: {}}
  nodeSelector: {{ toJson (merge (dict "topology.kubernetes.io/zone" $zone) ($size.nodeSelector | default dict)) }}
  {{- else }}
  {{- include "acrossZones" (list $root $role "DoNotSchedule") | nindent 2 }}
  initContainers:
    - name: first-map
      image: {{ $root.Values.image }}
      command: [sh, -c, '[ -f first.map ] || { curl -fsSL -o first.part "$MAP_URL" && sync && mv first.part first.map; }']
      env: [{name: MAP_URL, value: {{ quote $root.Values.mapUrl }}}]
      volumeMounts: [{name: data, mountPath: /data}]
      {{- include "confinedContainer" $size | nindent 6 }}
  {{- end }}
  containers:
    - name: node
      image: {{ $root.Values.image }}
      args:
        - node
        - --role={{ $role }}
        - --name=$(POD)
        - --machine=$(MACHINE)
        - --zone
        - {{ quote ($zone | default "$(ZONE)") }}
        - --threads={{ $size.cores }}
        - --map=/data/first.map
        - --data=/data/node
        {{- if not $zone }}
        - --anchor=/anchor/node
        {{- end }}
        - --listen=$(ADDRESS):8470
        - --advertise=http://{{ if $zone }}$(ADDRESS){{ else }}$(POD).{{ $root.Release.Name }}-ingest.{{ $root.Release.Namespace }}.svc{{ end }}:8470
        - --ingest={{ include "ingestUrls" $root }}
        - --trusted-network
        {{- range list "secret" "query-token" "ingest-token" "admin-token" }}
        - --{{ . }}-file=/run/secrets/{{ . }}
        {{- end }}
        {{- range $root.Values.nodeFlags }}
        - {{ quote . }}
        {{- end }}
      env:
        - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
      ports: [{name: http, containerPort: 8470}]
      volumeMounts:
        - {name: data, mountPath: /data}
        - {name: secrets, mountPath: /run/secrets, readOnly: true}
        {{- if not $zone }}
        - {name: anchor, mountPath: /anchor}
        {{- end }}
      startupProbe: {httpGet: {path: /live, port: http}, periodSeconds: 2, failureThreshold: 900}
      livenessProbe: {httpGet: {path: /live, port: http}, timeoutSeconds: 5, failureThreshold: 6}
      readinessProbe: {httpGet: {path: /ready, port: http}, periodSeconds: 2, timeoutSeconds: 2}
      {{- include "confinedContainer" $size | nindent 6 }}
{{- end }}

{{/* The pod of a job. The third in the list is its data volume, and the fourth the words of its command. */}}
{{- define "command" -}}
{{- $root := first . -}}
metadata:
  labels: {{- include "labels" . | nindent 4 }}
spec:
  {{- include "confinedPod" $root | nindent 2 }}
  restartPolicy: OnFailure
  volumes:
    - name: secrets
      secret: {secretName: {{ $root.Values.secretName }}, defaultMode: 0440, items: [{key: admin-token, path: admin-token}]}
    - {{ toJson (merge (dict "name" "data") (index . 2)) }}
  containers:
    - name: {{ index . 1 }}
      image: {{ $root.Values.image }}
      args: {{ toJson (append (last .) "--token-file=/run/secrets/admin-token") }}
      volumeMounts: [{name: data, mountPath: /data}, {name: secrets, mountPath: /run/secrets, readOnly: true}]
      {{- include "confinedContainer" (dict "cores" "500m" "memory" "2Gi") | nindent 6 }}
{{- end }}
