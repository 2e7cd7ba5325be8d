# Every late gap in six runs under faults, traced

The outside checker ran real processes on three cores, and killed, paused and cut off nodes from a seed. It is told of no fault.
A gap is late if an answered read lacks it 6.5 s after its source was first sent, and a listing if one lacks that after 6 s.
