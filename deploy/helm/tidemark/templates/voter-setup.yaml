{{- if .Values.voter.setup }}
{{- range $index, $_ := get .Values.voterAddresses .Values.region | default list }}
{{- $podName := printf "%s-voter-%d" $.Release.Name $index }}
---
# The StatefulSet finds this claim by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $podName }}
  labels: {{- include "tidemark.labels" (list $ "voter") | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "tidemark.voterClaim" $ | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $podName }}-setup
  labels: {{- include "tidemark.labels" (list $ "voter") | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "tidemark.labels" (list $ "voter") | nindent 8 }}
    spec:
      {{- include "tidemark.voterPodSettings" $ | nindent 6 }}
      serviceAccountName: {{ $.Release.Name }}-backup
      restartPolicy: Never
      containers:
        - name: setup
          {{- include "tidemark.containerSettings" (list $ "voter") | nindent 10 }}
          args: {{ append $.Values.voter.setup (printf "--config=/etc/tidemark/%s.toml" $podName) | toJson }}
          envFrom: {{ toJson $.Values.voter.setupEnvFrom }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: config, mountPath: /etc/tidemark, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            - {name: reviewer, mountPath: /etc/reviewer, readOnly: true}
            {{- if $.Values.backup.claimName }}
            - {name: backup, mountPath: /backup, readOnly: true}
            {{- end }}
      volumes:
        {{- with $.Values.backup.claimName }}
        - {name: backup, persistentVolumeClaim: {claimName: {{ . }}}}
        {{- end }}
        - {name: data, persistentVolumeClaim: {claimName: data-{{ $podName }}}}
        - {{ include "tidemark.voterVolume" $ | nindent 10 | trim }}
        - {name: temporary, emptyDir: {}}
        - {name: reviewer, configMap: {name: {{ $.Release.Name }}-reviewer, optional: true}}
{{- end }}
{{- end }}
