# The reference, but its slow jobs are slow for lack of CPU. In kestrel they use more of it, which also lowers their worker's capacity.
extends: kestrel.yaml
service: {starved: true}
