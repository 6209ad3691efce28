"""Writes two logs and half a file, and is killed with all three open: `dier.py SECONDS`."""

import os
import sys
import time

os.dup2(errors := os.open("errors", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644), 2)
os.close(errors)
os.write(2, b"logged")
os.write(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), b"logged")
os.write(os.open("frame", os.O_WRONLY | os.O_TRUNC), b"half")
print("{}", flush=True)
time.sleep(float(sys.argv[1]))
os.kill(os.getpid(), 9)
