# Links in an export

**Problem.** `wick ln` is how a show is shared, and an export copied each link. With eight artists the archive held the show nine times, and after an
import each had a private copy, all with status 0. Sealed copies were stored again too, and holes were written out.

**The form.** A link is a relative symlink, or for a file a hard link, with its rights in an extended attribute. Plain `tar` then unpacks something useful, and no capability is needed.

**A link can come before its directory,** as `latest` does before `v2`.

| Option | Fault |
| --- | --- |
| Copy the directory at whichever name comes first | An artist's link would become the show's home |
| Write all links last | GNU tar sets a directory's time and mode when the stream leaves it |
| Find the homes first | It lists the tree twice |

**Chosen.** The last, but only once such a link is met. The end checks that each directory was written where the survey found it.
Loops of links, and links that multiply, need no limit any more.

**Rights must not widen.** A link is checked at its server before it is written, or a revoked share would come back to life. An import gives a file's first name
every right, and a narrower entry put over it would leave the full one in the history. So a narrowed name of a file waits for the end of the stream, and is never the first of several.

**GNU tar's warnings.** libarchive's option `hdrcharset=BINARY` marks every entry, and GNU tar warns of each. Without the option, the "C" locale marks
every name that is not ASCII. So headers are written under `C.UTF-8`. libarchive would then join two encoded surrogates into one character, and so change a name. Such an entry is made to need the mark.

**Costs,** from one run on a busy machine. 40,000 small files with a sealed copy and a link export in 6.0 s and import in 19 s. Holes are found by reading
the file, so an empty 20 GB takes 17 s to export, into 5 KB. The hash tree could tell them without that.
