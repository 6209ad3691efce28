"""The larger buffers that a job's stdio streams get save writes, and change no answer."""

from mounts import MountTest

STDIO = """
import ctypes, os, random, sys
c = ctypes.CDLL(None)
c.fopen.restype = ctypes.c_void_p
def stream(path):
    return ctypes.c_void_p(c.fopen(path.encode(), b"w+b"))
"""

COUNT_WRITES = STDIO + """
def writes():
    return int(open("/proc/self/io").read().split("syscw:")[1].split()[0])
file, before = stream("sound"), writes()
for _ in range(1000):
    c.fwrite(b"x" * 1000, 1, 1000, file)
c.fseek(file, 0, os.SEEK_SET)
c.fwrite(b"header", 1, 6, file)
c.fclose(file)
print(writes() - before)
"""

# Each story is played on the mount and in the job's own /tmp, where the library leaves streams alone.
COMPARE = STDIO + """
def play(path, seed):
    chance, file, seen = random.Random(seed), stream(path), []
    for _ in range(8):
        data = chance.randbytes(chance.choice([1, 5000, 300000]))
        seen.append(c.fwrite(data, 1, len(data), file))
        seek = chance.choice([c.fseek, c.fseeko, c.fseeko64])
        seen.append(seek(file, ctypes.c_long(chance.randrange(-9000, 9000)), chance.randrange(3)))
        c.fseek(file, 0, os.SEEK_CUR)
        got = ctypes.create_string_buffer(chance.choice([0, 10, 20000]))
        seen += [c.ftell(file), c.fread(got, 1, len(got), file), got.raw, c.fseek(file, 0, os.SEEK_CUR)]
    return seen, c.fclose(file), open(path, "rb").read()
print([seed for seed in range(20) if play("story", seed) != play("/tmp/story", seed)])
"""

BY_LINES = STDIO + """
file = stream("lines")
c.setvbuf(file, None, 1, 0)
c.fseek(file, 0, os.SEEK_SET)
c.fputs(b"one" + os.linesep.encode(), file)
print(open("lines").read(), end="")
"""

# The C library gives it a buffer of the offset and 100 bytes, which is just the size of a large one.
IN_MEMORY = STDIO + """
c.open_memstream.restype = ctypes.c_void_p
data, size = ctypes.c_char_p(), ctypes.c_size_t()
file = ctypes.c_void_p(c.open_memstream(ctypes.byref(data), ctypes.byref(size)))
c.fputs(b"head", file)
c.fseek(file, ctypes.c_long((256 << 10) - 100), os.SEEK_SET)
c.fputs(b"tail", file)
c.fclose(file)
print(size.value, data.value.decode())
"""


class Streams(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def play(self, program):
        (self.a / "task.py").write_text(program)
        return self.job("python3 -S task.py").stdout.decode()

    def test_a_stream_that_can_be_read_is_written_in_large_parts(self):
        self.assertLess(int(self.play(COUNT_WRITES)), 10)
        self.assertEqual((self.b / "sound").read_bytes(), b"header".ljust(10**6, b"x"))

    def test_seeks_and_reads_give_what_they_would_on_a_local_disk(self):
        self.assertEqual(self.play(COMPARE), "[]\n")

    def test_a_seek_leaves_a_stream_buffered_by_lines(self):
        self.assertEqual(self.play(BY_LINES), "one\n")

    def test_a_seek_leaves_a_memory_stream_its_buffer(self):
        self.assertEqual(self.play(IN_MEMORY), "262048 head\n")
