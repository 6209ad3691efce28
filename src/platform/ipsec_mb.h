// Wick declares some of the inner routines of Intel's IPsec library, and one struct, by hand. No linker
// checks those, so another release of the library could give wrong hashes, which would then be stored.
#pragma once

#include <intel-ipsec-mb.h>

namespace wick {

// It asks the library itself too, since users link Wick's library with their own copy of Intel's. Before you
// admit another release, compare the declarations in sha256.cc and cipher.cc with its source.
inline bool is_known_ipsec_mb() {
  constexpr unsigned kKnown = IMB_VERSION(1, 3, 0);
  return IMB_VERSION_NUM == kKnown && imb_get_version() == kKnown;
}

}  // namespace wick
