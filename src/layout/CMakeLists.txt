layercast_part(layout USES layercast::base fmt::fmt OpenSSL::Crypto tomlplusplus::tomlplusplus)
