{{/* Those that take a list take the root and a component's name first. */}}
{{/* An upgrade with --reuse-values lacks the values that are newer than its release, so `dig` gives their defaults. */}}

{{- define "labels" -}}
app.kubernetes.io/name: kestrel
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "scheme" }}{{ if .Values.tlsSecretName }}https{{ else }}http{{ end }}{{ end }}

{{- define "ingestUrls" -}}
{{- $name := printf "%s-ingest" .Release.Name -}}
{{- range until 3 }}{{ if . }},{{ end }}{{ include "scheme" $ }}://{{ $name }}-{{ . }}.{{ $name }}.{{ $.Release.Namespace }}.svc:8470{{ end -}}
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

{{/* The second in the list is the size. */}}
{{- define "claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ last . }}}}
{{- with (first .).Values.storageClass }}
storageClassName: {{ . }}
{{- end }}
{{- end }}

{{- define "tlsVolume" -}}
{{- with .Values.tlsSecretName }}- {name: tls, secret: {secretName: {{ . }}, defaultMode: 0440}}{{ end -}}
{{- end }}

{{- define "tlsMount" -}}
{{- if .Values.tlsSecretName }}- {name: tls, mountPath: /run/tls, readOnly: true}{{ end -}}
{{- end }}

{{/* A probe's request. The second in the list is its path. */}}
{{- define "httpGet" -}}
httpGet: {path: {{ last . }}, port: http, scheme: {{ include "scheme" (first .) | upper }}}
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
    {{- include "tlsVolume" $root | nindent 4 }}
  {{- if $zone }}
    - {name: data, emptyDir: {}}
    {{- if eq $role "query" }}
    # A query node keeps its vote through a crash only with an anchor, which must never be restored. One in memory cannot be.
    - {name: anchor, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
    {{- end }}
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
      {{- $tls := $root.Values.tlsSecretName }}{{ $namespace := $root.Release.Namespace }}
      {{- if and $tls $zone }}
      # A certificate cannot list the addresses of all future pods, but a wildcard covers the names that DNS makes of them.
      command: [sh, -c, 'exec kestrel "$@" --advertise=https://`echo $ADDRESS | tr . -`.{{ $namespace }}.pod.{{ $root.Values.clusterDomain }}:8470', sh]
      {{- end }}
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
        {{- if ne $role "traffic" }}
        - --anchor=/anchor/node
        {{- end }}
        # `kubectl port-forward` calls the pod's loopback.
        - --listen=0.0.0.0:8470
        {{- if not $zone }}
        - --advertise={{ include "scheme" $root }}://$(POD).{{ $root.Release.Name }}-ingest.{{ $namespace }}.svc:8470
        {{- else if not $tls }}
        - --advertise=http://$(ADDRESS):8470
        {{- end }}
        - --ingest={{ include "ingestUrls" $root }}
        {{- if $tls }}
        - --tls-cert=/run/tls/tls.crt
        - --tls-key=/run/tls/tls.key
        - --ca-file=/run/tls/ca.crt
        {{- else }}
        - --trusted-network
        {{- end }}
        {{- range list "secret" "query-token" "ingest-token" "admin-token" }}
        - --{{ . }}-file=/run/secrets/{{ . }}
        {{- end }}
        {{- with $root.Values.callersKey }}
        - --callers-file=/run/secrets/{{ . }}
        {{- end }}
        {{- range $root.Values.keepMetrics }}
        - --keep-metric={{ . }}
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
        {{- include "tlsMount" $root | nindent 8 }}
        {{- if ne $role "traffic" }}
        - {name: anchor, mountPath: /anchor}
        {{- end }}
      startupProbe: { {{- include "httpGet" (list $root "/live") }}, periodSeconds: 2, failureThreshold: 900}
      livenessProbe: { {{- include "httpGet" (list $root "/live") }}, timeoutSeconds: 5, failureThreshold: 6}
      # A rollout or an eviction takes the next pod once this one is ready, so by then every cache of DNS must know it.
      # minReadySeconds would hold back only rollouts.
      readinessProbe: { {{- include "httpGet" (list $root "/ready") }}, periodSeconds: 2, timeoutSeconds: 2, initialDelaySeconds: {{ add (dig "dnsCacheSeconds" 30 $root.Values.AsMap) 5 }}}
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
    {{- with $root.Values.tlsSecretName }}
    - {name: tls, secret: {secretName: {{ . }}, defaultMode: 0440, items: [{key: ca.crt, path: ca.crt}]}}
    {{- end }}
  containers:
    - name: {{ index . 1 }}
      image: {{ $root.Values.image }}
      args: {{ toJson (append (last .) "--token-file=/run/secrets/admin-token") }}
      {{- if $root.Values.tlsSecretName }}
      env: [{name: KESTREL_CA_FILE, value: /run/tls/ca.crt}]
      {{- else }}
      env: [{name: KESTREL_TRUSTED_NETWORK, value: "1"}]
      {{- end }}
      volumeMounts:
        - {name: data, mountPath: /data}
        - {name: secrets, mountPath: /run/secrets, readOnly: true}
        {{- include "tlsMount" $root | nindent 8 }}
      {{- include "confinedContainer" (dict "cores" "500m" "memory" "2Gi") | nindent 6 }}
{{- end }}
