#!/bin/sh
# Makes clip.mpegts. Eight seconds are a whole number of both video and AAC frames, so it loops without drift.
# A new clip changes every engine's self-test hash.
exec ffmpeg -v error -nostdin -y -f lavfi -i testsrc2=s=640x360:r=30:d=8 -f lavfi -i sine=f=220:b=4:r=48000:d=9 \
	-c:v libx264 -preset veryslow -profile:v high -level 3.0 -refs 3 -bf 2 -pix_fmt yuv420p -b:v 220k -g 60 -sc_threshold 0 \
	-af volume=0.3 -c:a aac -b:a 24k -frames:a 375 -flags +bitexact -fflags +bitexact -f mpegts clip.mpegts
