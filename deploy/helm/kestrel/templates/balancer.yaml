{{/*
The shipped settings, with the query pods in place of their lists of nodes. DNS may give a pod another place in each
backend, so each has its own checks, and none tracks another's. The balancer is ready once every backend has a pod.
A pod has no maxconn, so be_conn_free is then -1, where nbsrv would count a backup server too.
The backend `tries` holds only a table, `own_cpu` has no pods, and `starved` has a maxconn.
*/}}
{{- define "haproxy" -}}
{{- $name := printf "%s-query.%s.svc.%s" .Release.Name .Release.Namespace .Values.clusterDomain -}}
{{- $places := mul .Values.query.mostPerZone 3 2 -}}
{{- $pods := printf "    server-template query- %d %s:8470 resolvers pods init-addr none\n" $places $name -}}
{{- $shipped := .Files.Get "haproxy.cfg" -}}
{{- $checks := regexFindAll `    option httpchk\n(    .*\n)*    .*/ready\n(    .*\n)*    default-server check.*\n` $shipped -1 | last -}}
{{- $text := regexReplaceAllLiteral `(    server query-.* track .*\n)+` $shipped (print (required "no checks in haproxy.cfg" $checks) $pods) -}}
{{- range without (regexFindAll `(?m)^backend \w+` $shipped -1) "backend tries" "backend own_cpu" "backend starved" -}}
{{- $rule := printf "    http-request return status 503 if { path /ready } { be_conn_free(%s) ge 0 }\n" (trimPrefix "backend " .) -}}
{{- $text = replace "frontend callers\n" (print "frontend callers\n" $rule) $text -}}
{{- end -}}
{{ regexReplaceAllLiteral `(    server query-.*\n)+` $text $pods }}
global
    nbthread {{ .Values.balancer.cores }}
    # By default it would follow from the limit on files, which can be a billion in a container.
    maxconn 8000

resolvers pods
    parse-resolv-conf
    accepted_payload_size 8192
    # The pods that are known stay while DNS is down.
    hold timeout 24h
    hold refused 24h
    hold other 24h
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-balancer
data:
  haproxy.cfg: | {{- include "haproxy" . | nindent 4 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-balancer
spec:
  replicas: {{ .Values.balancer.replicas }}
  selector:
    matchLabels: {{- include "labels" (list . "balancer") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "labels" (list . "balancer") | nindent 8 }}
      annotations: {kestrel/settings: {{ include "haproxy" . | sha256sum | quote }}}
    spec:
      {{- include "confinedPod" . | nindent 6 }}
      {{- include "acrossZones" (list . "balancer" "ScheduleAnyway") | nindent 6 }}
      terminationGracePeriodSeconds: 60
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-balancer}}
        {{- include "tlsVolume" . | nindent 8 }}
      containers:
        - name: haproxy
          image: {{ .Values.balancer.image }}
          command: [haproxy, -W, -db, -f, /mnt/haproxy.cfg]
          ports: [{name: http, containerPort: 8480}]
          {{- if .Values.tlsSecretName }}
          env:
            - {name: KESTREL_TLS_CERT, value: /run/tls/tls.crt}
            - {name: KESTREL_CA_FILE, value: /run/tls/ca.crt}
            - {name: KESTREL_TLS_NAME, value: {{ .Release.Name }}.{{ .Release.Namespace }}.svc}
          {{- end }}
          volumeMounts:
            - {name: settings, mountPath: /mnt, readOnly: true}
            {{- include "tlsMount" . | nindent 12 }}
          startupProbe: { {{- include "httpGet" (list . "/ready") }}, periodSeconds: 2, failureThreshold: 900}
          # Nodes that are not ready still answer calls with a floor.
          readinessProbe: {tcpSocket: {port: http}, periodSeconds: 2}
          # Calls still come until every machine has heard that the pod is going.
          lifecycle: {preStop: {exec: {command: [sleep, "10"]}}}
          {{- include "confinedContainer" .Values.balancer | nindent 10 }}
