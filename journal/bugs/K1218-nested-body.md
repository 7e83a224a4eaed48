# K1218: One request of 0.6 MB took 1.3 GB of an engine's API process

**Found by** an independent test of the engines.

**How it showed.** An ignored field had 200,000 empty lists, 800 levels down. All other clients waited 5.7 s. A batch with terms for each prompt took time by the square of its size.

**Cause.** The search for misplaced names built the whole path of every container. And each prompt went through all of the body's terms again.

**Fix.** A path keeps at most its last six names, and a request's fields are sorted out once. An answer lists at most four errors.

**Test.** The three tests of sizes at the end of `tests/engines/test_entrance.py`.
