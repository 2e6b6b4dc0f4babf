{{/* The labels that select one part's pods. It takes `root` and `part`. */}}
{{- define "epochal.selector" -}}
app.kubernetes.io/name: epochal
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .part }}
{{- end }}

{{/* The name and the labels of one part's resources. */}}
{{- define "epochal.metadata" -}}
name: {{ .root.Release.Name }}-{{ .part }}
labels:
  {{- include "epochal.selector" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
{{- end }}

{{/* bank.toml, with the folders and the listeners of the pods. */}}
{{- define "epochal.bank" -}}
{{- $bank := required "give the bank's file, with --set-file bank=bank.toml" .Values.bank | trimPrefix "\ufeff" | fromToml }}
{{- if $bank.Error }}{{ fail (print "cannot understand bank.toml: " $bank.Error) }}{{ end }}
{{- if not (and $bank.node $bank.gateway) }}{{ fail "bank.toml needs the tables [node] and [gateway]" }}{{ end }}
{{- if not (or $bank.gateway.certificate_for (dig "tls" "certificate" "" $bank.gateway)) }}
{{- fail "other pods reach the gateway, so give it `certificate_for` or `tls` in bank.toml" }}
{{- end }}
{{- if and (gt (int .Values.gateway.replicas) 1) (not (hasPrefix "postgres" (dig "store" "" $bank.gateway))) }}
{{- fail "several gateways need a `store` in PostgreSQL" }}
{{- end }}
{{- $home := "/var/lib/epochal/home" }}
{{- $address := printf "%s-cosigner.%s.svc:7400" .Release.Name .Release.Namespace }}
{{- $cosigner := dict "home" (print $home "-cosigner") "address" $address "listen" "0.0.0.0:7400" "admin_listen" "0.0.0.0:7500" }}
{{- $node := dict "home" (print $home "-node") "peer_listen" "0.0.0.0:7100" "api_listen" "0.0.0.0:7200" "admin_listen" "0.0.0.0:7300" }}
{{- $gateway := dict "home" (print $home "-gateway") "keys" "keys" "listen" "0.0.0.0:7600" "admin_listen" "0.0.0.0:7700" }}
{{- $_ := mergeOverwrite $bank (dict "papers" "papers" "cosigner" $cosigner "node" $node "gateway" $gateway) }}
{{- $_ := unset $bank.cosigner "shares_machine" }}
{{- /* The cluster ships what a pod prints. */}}
{{- $_ := merge $bank.gateway (dict "audit" (dict "file" "-")) }}
{{- toToml $bank }}
{{- end }}
