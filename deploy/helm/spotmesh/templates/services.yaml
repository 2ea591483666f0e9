# Gives each Pod its DNS name. Store members must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-internal
  labels: {{- include "spotmesh.labels" (dict "root" .) | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "spotmesh.labels" (dict "root" .) | nindent 4 }}
  ports:
    - {name: admin, port: {{ include "spotmesh.adminPort" . }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spotmesh.labels" (dict "root" .) | nindent 4 }}
  annotations: {{ toJson .Values.router.service.annotations }}
spec:
  type: {{ .Values.router.service.type }}
  selector: {{- include "spotmesh.labels" (dict "root" . "role" "router") | nindent 4 }}
  ports:
    - {name: api, port: {{ .Values.router.port }}}
