# A mistyped token passed beside a good one

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** With `-f {frame} -o beauty.{frame04}.exr`, every frame went into one file, and the job succeeded. A token in
`--env` or `--cwd` stayed as it was too.

**Cause.** Any good token excused all other braces, since they might be a script's.

**Fix.** Each pair of braces that resembles a token is judged by itself. It passes only if it is plainly code, or names a
variable that the command sets. Unclosed and misspelled tokens count too. Tokens are refused in `--env`, `--cwd` and
`--root`.

**Wrong guesses.** The first rule also refused Perl's `$ENV{WICK_FRAME}`, `${FRAME:-1}`, and a function's parameters.

**Cost.** A program's own token, such as `{frame_number}`, must come from a script or an exported variable.

**Test.** `Frames.AGoodTokenExcusesNoMistypedOne`, and `Reports` in `tests/system/test_job_output.py`.
