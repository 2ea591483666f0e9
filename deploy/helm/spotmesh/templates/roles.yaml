{{- $configChecksum := include "spotmesh.config" . | sha256sum }}
{{- $valuesByRole := dict
  "router" .Values.router "controller" .Values.controller "ledger" .Values.ledger
  "control-store" .Values.controlStore "ledger-store" .Values.ledgerStore }}
{{- range $role, $values := $valuesByRole }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "spotmesh.labels" (dict "root" $ "role" $role) }}
{{- $isStore := hasSuffix "-store" $role }}
---
# Every role is a StatefulSet, because the configuration names each process and its address.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-internal
  replicas: {{ $values.replicas }}
  # A store's first member is not ready until the others run. Updates still replace one Pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        {{- range $key, $value := $values.podLabels }}
        {{ quote $key }}: {{ quote $value }}
        {{- end }}
      {{- if not $isStore }}
      annotations:
        checksum/config: {{ $configChecksum }}
      {{- end }}
    spec:
      {{- if eq $role "controller" }}
      serviceAccountName: {{ $name }}
      {{- else }}
      automountServiceAccountToken: false
      {{- end }}
      {{- if eq $role "router" }}
      terminationGracePeriodSeconds: {{ add $values.drainTimeoutSeconds 30 }}
      {{- end }}
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      tolerations: {{ toJson $.Values.tolerations }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ $role }}
          image: {{ required "image is required: see docs/how-to/kubernetes.md" $.Values.image | quote }}
          args: [{{ ternary "store" $role $isStore }}, --name, $(POD_NAME)]
          env:
            - {name: SPOTMESH_CONFIG, value: /etc/spotmesh/spotmesh.json}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- range $values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: admin, containerPort: {{ include "spotmesh.adminPort" . }}}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: {{ eq $role "router" | ternary "/readyz?service" "/readyz" | quote }}}
            periodSeconds: 2
            timeoutSeconds: 2
          {{- if eq $role "router" }}
          # Nodes keep sending connections until they have seen the Pod leave the Service.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          {{- end }}
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/spotmesh, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            {{- if $isStore }}
            - {name: data, mountPath: /var/lib/spotmesh}
            {{- end }}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}}
              - secret: {name: {{ $.Values.secretName | default $.Release.Name }}}
        - {name: temporary, emptyDir: {}}
  {{- if $isStore }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
