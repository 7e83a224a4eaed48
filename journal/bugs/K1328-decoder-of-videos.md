# K1328: vLLM servers that decode videos differently had one identity

**Found by** an independent test of the engines, by reading.

**How it showed.** Two values of `VLLM_VIDEO_LOADER_BACKEND`, which chooses a video's frames, gave the same identity. No model of videos was run.

**Cause.** vLLM leaves that variable and `VLLM_MEDIA_CONNECTOR` out of those that it lists as shaping its work, and hashes a video by its file.

**Fix.** If they are set, both are part of a multimodal model's identity.

**Test.** `test_the_decoder_of_videos_is_part_of_the_identity` in `tests/engines/test_vllm_media.py`.
