# The reference, but its slow jobs are slow for lack of CPU, which a worker sees and reports. In kestrel they give no sign.
extends: kestrel.yaml
service: {starved: true}
