# Only its node may reach the cosigner, apart from the admin port, which changes nothing.
{{- $own := dict "root" . "part" "cosigner" }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  {{- include "epochal.metadata" $own | nindent 2 }}
spec:
  podSelector:
    matchLabels:
      {{- include "epochal.selector" $own | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: cosigner}]
      from:
        - podSelector:
            matchLabels:
              {{- include "epochal.selector" (dict "root" . "part" "node") | nindent 14 }}
    - ports: [{port: admin}]
