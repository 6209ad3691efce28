// `twin_file FILE OTHER` gives OTHER the stored inode number of FILE, as release 0.1.0 could.
#include "wick/connection.h"
#include "wick/names.h"

int main(int count, char** words) {
  using namespace wick;
  const auto connection = Connection::open();
  if (count != 3 || !connection) return 2;
  const Result<Entry> twin = (*connection)->run([&](Client& client) -> Result<Entry> {
    Names names(client);
    const Entry file = WICK_TRY(names.lookup(WICK_TRY(names.target(words[1]))));
    const Target other = WICK_TRY(names.target(words[2]));
    const Entry old = WICK_TRY(names.lookup(other));
    return names.link(other, old.capability, {.modified = file.modified, .serial = file.serial});
  });
  return twin ? 0 : 1;
}
