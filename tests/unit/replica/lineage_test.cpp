#include "replica/history/log_lineage.h"

#include <gtest/gtest.h>

namespace vrlog::replica {
namespace {

// A capital letter starts a view in the boot of that name, '|' starts one as release 1.2.4 does,
// and any other character is a command. The lineage forgets everything up to the last '#'.
Lineage make_lineage(std::string_view entries) {
  Lineage lineage;
  for (const char& name : entries) {
    if (name == '#') {
      lineage = {.base = lineage.head.op, .head = lineage.head};
      continue;
    }
    const bool starts_view = name == '|' || (name >= 'A' && name <= 'Z');
    lineage.add_entry(format::make_entry(
        {.op = lineage.head.op + 1,
         .parent = lineage.head.checksum,
         .kind = starts_view ? format::EntryKind::kViewStart : format::EntryKind::kCommand,
         .body = name == '|' ? Buffer() : Buffer::copy_from(to_bytes({&name, 1}))},
        format::kFormat1));
  }
  return lineage;
}

Ancestry compare_logs(std::string_view first, std::string_view second) {
  const Ancestry ancestry = compare_lineages(make_lineage(first), make_lineage(second));
  EXPECT_EQ(ancestry, compare_lineages(make_lineage(second), make_lineage(first)));
  return ancestry;
}

TEST(Lineage, ProvesAPrefix) {
  for (const char* prefix : {"", "A", "Aab", "AabBc", "Aa#bBc", "AabBcdC#"}) {
    EXPECT_EQ(compare_logs(prefix, "AabBcdC"), Ancestry::kShared) << prefix;
  }
}

TEST(Lineage, ProvesAFork) {
  for (const char* other : {"B", "Aabx", "AaB", "AabD", "A#abx", "AabBcdx#", "AabBcdxyz"}) {
    EXPECT_EQ(compare_logs(other, "AabBcdC"), Ancestry::kForked) << other;
  }
}

TEST(Lineage, ProvesNothingWithoutAUniqueCommonViewStart) {
  EXPECT_EQ(compare_logs("Aa|b", "Aa|xy"), Ancestry::kUnknown);
  EXPECT_EQ(compare_logs("Aab", "Aabc#Bd"), Ancestry::kUnknown);
  EXPECT_EQ(compare_logs("Aab", "Aab" + std::string(Lineage::kMaxViewStartCount, 'B')),
            Ancestry::kUnknown);
}

}  // namespace
}  // namespace vrlog::replica
