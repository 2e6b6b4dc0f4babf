# The pods follow this file while they run, so a change of callers restarts nothing.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "epochal.metadata" (dict "root" . "part" "bank") | nindent 2 }}
data:
  bank.toml: |
    {{- include "epochal.bank" . | nindent 4 }}
