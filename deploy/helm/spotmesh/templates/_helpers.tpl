{{- define "spotmesh.labels" -}}
app.kubernetes.io/name: spotmesh
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* One role's entries in the configuration, as JSON. Each is named after its Pod, and has `fields` and the
addresses that `ports` lists by key. */}}
{{- define "spotmesh.entries" -}}
{{- $release := .root.Release }}
{{- $entries := dict }}
{{- range $index := until (int .values.replicas) }}
  {{- $name := printf "%s-%s-%d" $release.Name $.role $index }}
  {{- $host := printf "%s.%s-internal.%s.svc.%s" $name $release.Name $release.Namespace $.root.Values.clusterDomain }}
  {{- $entry := dict "admin_address" (printf "%s:%s" $host (include "spotmesh.adminPort" $)) }}
  {{- range $key, $port := $.ports }}
    {{- $_ := set $entry $key (printf "%s:%d" $host $port) }}
  {{- end }}
  {{- $_ := set $entries $name (merge $entry ($.fields | default dict)) }}
{{- end }}
{{- toJson $entries }}
{{- end }}

{{- define "spotmesh.adminPort" -}}8401{{- end }}

{{- define "spotmesh.store" -}}
{{- $ports := dict "client_address" 8410 "peer_address" 8411 "supervisor_address" 8412 }}
{{- $fields := dict "data_directory" "/var/lib/spotmesh/etcd" }}
{{- $members := include "spotmesh.entries" (merge (dict "ports" $ports "fields" $fields) .) | fromJson }}
{{- dict "kind" "etcd" "members" $members | toJson }}
{{- end }}

{{/* The whole service configuration. JSON, because toYaml writes large integers with an exponent. */}}
{{- define "spotmesh.config" -}}
{{- $values := .Values }}
{{- $config := deepCopy $values.config }}
{{- range $key := list "routers" "controllers" "control_store" "security" }}
  {{- if hasKey $config $key }}{{ fail (printf "remove config.%s, which the chart generates" $key) }}{{ end }}
{{- end }}
{{- $regions := required "config.regions is required: see docs/how-to/kubernetes.md" $config.regions }}

{{- $router := dict
  "region" ($values.router.region | default (keys $regions | sortAlpha | first))
  "address" (printf "0.0.0.0:%d" (int $values.router.port))
  "worker_count" $values.router.workerCount
  "drain_timeout_s" $values.router.drainTimeoutSeconds }}
{{- if $values.router.allowPlaintext }}
  {{- $_ := set $router "allow_plaintext" true }}
{{- else }}
  {{- $_ := set $router "tls" (dict "certificate_file" "server.crt" "key_file" "server.key") }}
{{- end }}
{{- $routers := dict "root" . "role" "router" "values" $values.router "fields" $router }}
{{- $controllers := dict "root" . "role" "controller" "values" $values.controller "ports" (dict "address" 8402) }}
{{- $ledgers := dict "root" . "role" "ledger" "values" $values.ledger "ports" (dict "address" 8404) }}
{{- $controlStore := dict "root" . "role" "control-store" "values" $values.controlStore }}
{{- $ledgerStore := dict "root" . "role" "ledger-store" "values" $values.ledgerStore }}
{{- $shard := dict
  "servers" (include "spotmesh.entries" $ledgers | fromJson)
  "store" (include "spotmesh.store" $ledgerStore | fromJson) }}

{{- $_ := set $config "routers" (include "spotmesh.entries" $routers | fromJson) }}
{{- $_ = set $config "controllers" (include "spotmesh.entries" $controllers | fromJson) }}
{{- $_ = set $config "control_store" (include "spotmesh.store" $controlStore | fromJson) }}
{{- $_ = set $config "ledger" (set ($config.ledger | default dict) "shards" (list $shard)) }}
{{- $_ = set $config "security" (dict
  "cluster_token_file" "cluster-token" "admin_token_file" "admin-token" "api_keys_file" "api-keys"
  "tls" (dict "certificate_file" "node.crt" "key_file" "node.key" "ca_file" "ca.crt")) }}
{{- toPrettyJson $config }}
{{- end }}
