# One set for all zones, so that an upgrade restarts one member at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-ingest
spec:
  replicas: 3
  serviceName: {{ .Release.Name }}-ingest
  # None is ready before a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "labels" (list . "ingest") | nindent 6 }}
  template: {{- include "node" (list . "ingest" "") | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "claim" (list . .Values.ingest.disk) | nindent 8 }}
    # It shows if the other volume has been restored, so never restore this one.
    - metadata: {name: anchor}
      spec: {{- include "claim" (list . (dig "anchor" "disk" "1Gi" .Values.AsMap)) | nindent 8 }}
{{- if and .Values.init .Release.IsInstall }}
---
# As a hook it would wait for ready pods, which wait for it. An upgrade leaves it out, so that lost disks never become
# an empty cluster unnoticed.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
spec:
  {{- $words := list "init" "--timeout=3600" "--ingest" (include "ingestUrls" .) }}
  {{- if .Values.acceptUnsafeDisk }}{{ $words = append $words "--accept-unsafe-disk" }}{{ end }}
  {{- /* The backups' claim may be bound only once a pod uses it, and `helm install --wait` waits for that. */}}
  {{- $claim := dict "persistentVolumeClaim" (dict "claimName" (print .Release.Name "-backup")) }}
  {{- $volume := ternary (dict "emptyDir" dict) $claim (empty .Values.backup.schedule) }}
  template: {{- include "command" (list . "init" $volume $words) | nindent 4 }}
{{- end }}
