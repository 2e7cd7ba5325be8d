package push

// PathPreview takes a Preview and its bytes, and starts nothing. A standby learns from it that it could not go on air.
const PathPreview = "/push/v2/preview"
