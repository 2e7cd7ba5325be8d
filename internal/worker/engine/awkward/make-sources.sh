#!/bin/sh
# Makes the self-test's sources: six frames each, of kinds on which builds of ffmpeg are likely to differ.
# A new source changes every ffmpeg engine's ID.
set -e
make_source() {
	name=$1 filter=$2
	shift 2
	ffmpeg -v error -nostdin -y -f lavfi -i "testsrc2=s=160x96:r=30:d=0.2,$filter" -threads 1 "$@" \
		-flags +bitexact -fflags +bitexact -f mpegts "$name.mpegts"
}
x264='-c:v libx264 -crf 32 -bsf:v filter_units=remove_types=6'
x265='-c:v libx265 -crf 32 -x265-params log-level=none:info=0'
hdr10='colorprim=bt2020:transfer=smpte2084:colormatrix=bt2020nc:max-cll=1000,400'
mastering='master-display=G(13250,34500)B(7500,3000)R(34000,16000)WP(15635,16450)L(10000000,1)'

make_source full-range format=yuvj420p $x264
make_source grey format=gray $x264
make_source chroma-top-left format=yuv420p $x264 -chroma_sample_location topleft
make_source bt709-422-10-bit format=yuv422p10le $x264 -colorspace bt709 -color_primaries bt709 -color_trc bt709
make_source rgb format=rgb24 $x264 -c:v libx264rgb
make_source interlaced-anamorphic format=yuv420p,setsar=4/3,setfield=tff $x264 -x264-params tff=1
make_source hevc format=yuv420p $x265
make_source hevc-grey format=gray $x265
make_source hevc-hdr10 format=yuv420p10le $x265:$hdr10:$mastering
