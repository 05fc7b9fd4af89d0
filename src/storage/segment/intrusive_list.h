#pragma once

#include <boost/intrusive/list.hpp>

namespace vrlog::storage {

using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename Element>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

}  // namespace vrlog::storage
