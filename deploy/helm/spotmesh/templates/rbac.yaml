apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-controller
  labels: {{- include "spotmesh.labels" (dict "root" .) | nindent 4 }}
  annotations: {{ toJson .Values.controller.serviceAccountAnnotations }}
{{- $namespaces := list }}
{{- range $name, $region := .Values.config.regions }}
  {{- $options := $region.provider_options | default dict }}
  {{- if and (eq (toString $region.provider) "kubernetes") (not $options.kubeconfig_file) }}
    {{- $message := printf "config.regions.%s.provider_options.namespace is required" $name }}
    {{- $namespaces = append $namespaces (required $message $options.namespace) }}
  {{- end }}
{{- end }}
{{- range uniq $namespaces }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $.Release.Name }}-controller
  namespace: {{ quote . }}
  labels: {{- include "spotmesh.labels" (dict "root" $) | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [create, delete, get, list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $.Release.Name }}-controller
  namespace: {{ quote . }}
  labels: {{- include "spotmesh.labels" (dict "root" $) | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $.Release.Name }}-controller}
subjects:
  - {kind: ServiceAccount, name: {{ $.Release.Name }}-controller, namespace: {{ quote $.Release.Namespace }}}
{{- end }}
