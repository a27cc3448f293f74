layercast_part(live USES layercast::api layercast::net layercast::results PkgConfig::isal PkgConfig::sodium)
