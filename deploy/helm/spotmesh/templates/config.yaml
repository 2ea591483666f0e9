apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spotmesh.labels" (dict "root" .) | nindent 4 }}
data:
  spotmesh.json: |
    {{- include "spotmesh.config" . | nindent 4 }}
