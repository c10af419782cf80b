package nodeconfig

// OtherCopySuffix follows an archive node's name to denote its newer, silent data directory, such as that on a
// spare machine. That one counts as an evicted node, which ArchiveNames can give up.
const OtherCopySuffix = "@copy"
